# One node. Fill in NODE (its ID), ZONE and IMAGE with envsubst. See docs/install.md.
#
# Each node is a StatefulSet of its own, because it has its own keys and zone, and any node can be removed.
# Nothing here says that a disk is new, or founds a cluster. An operator does that once, by hand:
# if a restart did it, a cluster that had lost its volumes would spend its budget again.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: node${NODE}
  namespace: ration
spec:
  replicas: 1 # Never more: two processes must not run as one node.
  serviceName: nodes
  updateStrategy:
    type: OnDelete # Otherwise a new image would restart all nodes at once.
  selector:
    matchLabels:
      app.kubernetes.io/name: ration
      app.kubernetes.io/instance: node${NODE}
  template:
    metadata:
      labels:
        app.kubernetes.io/name: ration
        app.kubernetes.io/instance: node${NODE}
    spec:
      nodeSelector:
        topology.kubernetes.io/zone: "${ZONE}"
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app.kubernetes.io/name: ration
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 90 # A node takes up to 40 seconds to stop if its disk hangs.
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: ration
          image: "${IMAGE}"
          args: [node, --config, /etc/ration]
          env:
            # If the Secret has this file, the node trusts it as well as the image's public authorities.
            - {name: SSL_CERT_FILE, value: /etc/ration/vault-ca.pem}
          ports:
            - {name: https, containerPort: 7400}
            - {name: peers, containerPort: 7401}
            - {name: postgres, containerPort: 5440}
          # There is no liveness or startup probe. A node that waits for its disk, its peers or
          # an operator's order must keep running, and a node that cannot go on exits by itself.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /readyz}
            periodSeconds: 5
            timeoutSeconds: 5
          resources:
            requests: {cpu: "2", memory: 8Gi}
            limits: {memory: 8Gi} # A limit on cpu would pause the node, and the shards that it leads.
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/ration, readOnly: true}
            - {name: data, mountPath: /var/lib/ration}
            - {name: mark, mountPath: /var/lib/ration-mark}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: config
          secret:
            secretName: node${NODE}
            defaultMode: 0440
        - name: tmp
          emptyDir: {}
  # These claims outlive the StatefulSet. Add a storageClassName unless the default class encrypts its disks.
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests: {storage: 100Gi}
    # The mark records how far the data had got. On its own volume, it shows when the data is an old copy.
    - metadata: {name: mark}
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests: {storage: 1Gi}
