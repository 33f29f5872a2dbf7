# What all nodes of a cluster share. Each node also needs statefulset.yaml. See docs/install.md.
apiVersion: v1
kind: Namespace
metadata:
  name: ration
  labels:
    pod-security.kubernetes.io/enforce: restricted
---
# Gives node 1 the name node1-0.nodes.ration.svc, and so on.
apiVersion: v1
kind: Service
metadata:
  name: nodes
  namespace: ration
spec:
  clusterIP: None
  # A node becomes ready only after it has reached its peers, so their names must resolve before that.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: ration
  ports:
    - {name: https, port: 7400}
    - {name: peers, port: 7401}
    - {name: postgres, port: 5440}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: nodes
  namespace: ration
spec:
  # Keep this at one less than the number of nodes. maxUnavailable is only for the pods of a single StatefulSet.
  minAvailable: 2
  selector:
    matchLabels:
      app.kubernetes.io/name: ration
