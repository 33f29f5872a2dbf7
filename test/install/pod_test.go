package install

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"go.yaml.in/yaml/v3"

	"ration/internal/testing/clustertest"
)

// statefulSet has the parts of deploy/kubernetes/statefulset.yaml that a pod acts on.
type statefulSet struct {
	Spec struct{ Template struct{ Spec podSpec } }
}

type podSpec struct {
	Security struct {
		User  uint32 `yaml:"runAsUser"`
		Group uint32 `yaml:"fsGroup"`
	} `yaml:"securityContext"`
	Containers [1]struct {
		Args   []string
		Env    []struct{ Name, Value string }
		Mounts []struct {
			Name string
			Path string `yaml:"mountPath"`
		} `yaml:"volumeMounts"`
		Readiness struct {
			Get struct{ Path string } `yaml:"httpGet"`
		} `yaml:"readinessProbe"`
	}
	Volumes []struct {
		Name   string
		Secret *struct {
			Mode os.FileMode `yaml:"defaultMode"`
		}
	}
}

// An image is an unpacked image tarball.
type image struct {
	layer  string // the path of its file system's archive
	Config struct {
		Entrypoint [1]string `yaml:"Entrypoint"`
		Env        []string  `yaml:"Env"`
		User       string    `yaml:"User"`
	}
}

// decode reads a file of YAML or JSON.
func decode[T any](t *testing.T, path ...string) (value T) {
	t.Helper()
	clustertest.Must(t, yaml.Unmarshal([]byte(read(t, path...)), &value))
	return value
}

func unpackImage(t *testing.T, file string) image {
	folder := t.TempDir()
	run(t, exec.Command("tar", "-xf", file, "-C", folder))
	manifest := decode[[1]struct {
		Config string    `yaml:"Config"`
		Layers [1]string `yaml:"Layers"`
	}](t, folder, "manifest.json")[0]
	unpacked := decode[image](t, folder, manifest.Config)
	unpacked.layer = filepath.Join(folder, manifest.Layers[0])
	return unpacked
}

// A pod stands in for one of Kubernetes. It is a folder with the image's files and the manifest's volumes.
// Its processes have that folder as their root, and run as the manifest's user.
type pod struct {
	podSpec
	image image
	root  string
}

// newPod makes a pod whose Secret has the files of the folder secret.
func newPod(t *testing.T, from image, secret string) pod {
	p := pod{decode[statefulSet](t, "../../deploy/kubernetes/statefulset.yaml").Spec.Template.Spec, from, t.TempDir()}
	if user := fmt.Sprintf("%d:%d", p.Security.User, p.Security.Group); user != from.Config.User || p.Security.User == 0 {
		t.Fatalf("the manifest's user %s and the image's %s should be the same, and not root", user, from.Config.User)
	}
	run(t, exec.Command("tar", "-xf", from.layer, "-C", p.root))
	// Kubernetes gives a volume to root, and shares it with the pod's fsGroup.
	share := func(path string, mode os.FileMode) {
		clustertest.Must(t, os.Chown(path, 0, int(p.Security.Group)))
		clustertest.Must(t, os.Chmod(path, mode))
	}
	share(p.root, 0o755)
	folders := map[string]string{}
	for _, mount := range p.Containers[0].Mounts {
		folders[mount.Name] = filepath.Join(p.root, mount.Path)
		clustertest.Must(t, os.MkdirAll(folders[mount.Name], 0o755))
		share(folders[mount.Name], 0o775|os.ModeSetgid)
	}
	for _, volume := range p.Volumes {
		if volume.Secret == nil {
			continue
		}
		// A Secret's files are links into a folder named ..data, and the pod can write to neither.
		folder := folders[volume.Name]
		share(folder, 0o755)
		clustertest.Must(t, os.CopyFS(filepath.Join(folder, "..data"), os.DirFS(secret)))
		files, err := os.ReadDir(secret)
		clustertest.Must(t, err)
		for _, file := range files {
			share(filepath.Join(folder, "..data", file.Name()), volume.Secret.Mode)
			clustertest.Must(t, os.Symlink(filepath.Join("..data", file.Name()), filepath.Join(folder, file.Name())))
		}
	}
	return p
}

// command runs the image's entry point in the pod.
func (p pod) command(args ...string) *exec.Cmd {
	command := exec.Command(p.image.Config.Entrypoint[0], args...)
	command.Dir, command.Env = "/", slices.Clone(p.image.Config.Env)
	for _, variable := range p.Containers[0].Env {
		command.Env = append(command.Env, variable.Name+"="+variable.Value)
	}
	command.SysProcAttr = &syscall.SysProcAttr{Chroot: p.root, Credential: &syscall.Credential{Uid: p.Security.User, Gid: p.Security.Group}}
	return command
}

// start runs the pod's container until the test ends.
func (p pod) start(t *testing.T) { runBeside(t, p.command(p.Containers[0].Args...)) }
