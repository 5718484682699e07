package deploymenttest

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
	"github.com/porchester-graph/bulkmover/internal/testing/testslot"
)

const repositoryRoot = "../../.."

// manifestObject has the fields of a Service, a PodDisruptionBudget and a StatefulSet that the tests use.
type manifestObject struct {
	Kind     string
	Metadata struct{ Name, Namespace string }
	Spec     struct {
		PublishNotReadyAddresses bool   `yaml:"publishNotReadyAddresses"`
		MaxUnavailable           int    `yaml:"maxUnavailable"`
		ServiceName              string `yaml:"serviceName"`
		PodManagementPolicy      string `yaml:"podManagementPolicy"`
		Replicas                 int
		Ordinals                 struct{ Start int }
		Selector                 struct {
			MatchLabels map[string]string `yaml:"matchLabels"`
		}
		Template struct {
			Metadata struct{ Labels map[string]string }
			Spec     podSpec
		}
	}
}

type podSpec struct {
	SecurityContext struct {
		RunAsUser int `yaml:"runAsUser"`
	} `yaml:"securityContext"`
	Containers []struct {
		Args []string
		Env  []struct {
			Name, Value string
			ValueFrom   map[string]map[string]string `yaml:"valueFrom"`
		}
		Ports []struct {
			Name          string
			ContainerPort int `yaml:"containerPort"`
		}
		StartupProbe   probe `yaml:"startupProbe"`
		LivenessProbe  probe `yaml:"livenessProbe"`
		ReadinessProbe probe `yaml:"readinessProbe"`
		VolumeMounts   []struct {
			Name      string
			MountPath string `yaml:"mountPath"`
		} `yaml:"volumeMounts"`
	}
	Volumes []struct {
		Name     string
		Secret   *struct{}
		EmptyDir struct{ Medium string } `yaml:"emptyDir"`
	}
}

type probe struct {
	HTTPGet struct{ Path, Port, Scheme string } `yaml:"httpGet"`
}

func readManifest(t *testing.T) map[string][]manifestObject {
	objects := map[string][]manifestObject{}
	decoder := yaml.NewDecoder(strings.NewReader(readFile(t, repositoryRoot+"/deploy/kubernetes.yaml")))
	for {
		var object manifestObject
		err := decoder.Decode(&object)
		if errors.Is(err, io.EOF) {
			return objects
		}
		requireNoError(t, err)
		objects[object.Kind] = append(objects[object.Kind], object)
	}
}

// pod is a process with the arguments, the environment and the volumes of a pod. Its DNS name and each container port
// become a loopback port, and each mount path a directory.
type pod struct {
	t             *testing.T
	spec          podSpec
	host, logPath string
	labels        map[string]string
	// configMaps has the values of the existing ConfigMaps, by NAME/KEY. The pods share it.
	configMaps map[string]string
	// addresses is by port name, and directories by mount path.
	addresses, directories map[string]string
	process                *exec.Cmd
}

func reserveAddress(t *testing.T) string {
	for {
		port := 10_000 + rand.IntN(20_000)
		if release, err := localcluster.ReservePort(port); err == nil {
			t.Cleanup(release)
			return fmt.Sprint("127.0.0.1:", port)
		}
	}
}

// createVolumes replaces each emptyDir, as a new pod does, and keeps the other volumes.
func (p *pod) createVolumes(certificateDirectory string) {
	for _, mount := range p.spec.Containers[0].VolumeMounts {
		if p.directories[mount.MountPath] == "" {
			p.directories[mount.MountPath] = p.t.TempDir()
		}
		for _, volume := range p.spec.Volumes {
			if volume.Name == mount.Name && volume.Secret != nil {
				p.directories[mount.MountPath] = certificateDirectory
			} else if volume.Name == mount.Name && volume.EmptyDir.Medium == "Memory" {
				directory, err := os.MkdirTemp("/dev/shm", "bulkmover-test-") //nolint:usetesting // It must be on tmpfs.
				requireNoError(p.t, errors.Join(err, os.Chmod(directory, os.ModeSetgid|0o777)))
				p.t.Cleanup(func() { _ = os.RemoveAll(directory) })
				p.directories[mount.MountPath] = directory
			}
		}
	}
}

func (p *pod) startContainer(pods []*pod) {
	container := p.spec.Containers[0]
	var replacements []string
	for _, port := range container.Ports {
		for _, other := range pods {
			replacements = append(replacements, fmt.Sprint(other.host, ":", port.ContainerPort), other.addresses[port.Name])
		}
		replacements = append(replacements, fmt.Sprint("=:", port.ContainerPort), "="+p.addresses[port.Name])
	}
	for path, directory := range p.directories {
		replacements = append(replacements, "="+path, "="+directory)
	}
	environment := []string{"GOMAXPROCS=2"}
	for _, variable := range container.Env {
		if path := variable.ValueFrom["fieldRef"]["fieldPath"]; path != "" {
			variable.Value = p.labels[strings.TrimSuffix(strings.TrimPrefix(path, "metadata.labels['"), "']")]
		}
		if reference := variable.ValueFrom["configMapKeyRef"]; reference != nil {
			if variable.Value = p.configMaps[reference["name"]+"/"+reference["key"]]; variable.Value == "" {
				if reference["optional"] != "true" {
					p.t.Fatalf("%s requires the absent ConfigMap %s", p.host, reference["name"])
				}
				continue
			}
		}
		environment = append(environment, strings.NewReplacer(replacements...).Replace(variable.Name+"="+variable.Value))
		replacements = append(replacements, "$("+variable.Name+")", variable.Value)
	}
	p.process = exec.Command(binaryPath)
	for _, argument := range container.Args {
		p.process.Args = append(p.process.Args, strings.NewReplacer(replacements...).Replace(argument))
	}
	logFile, err := os.OpenFile(p.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	requireNoError(p.t, err)
	defer logFile.Close()
	p.process.Env, p.process.Stderr = environment, logFile
	requireNoError(p.t, p.process.Start())
	p.waitForProbe(container.StartupProbe)
}

func (p *pod) stopContainer(signal syscall.Signal) error {
	process := p.process
	if p.process = nil; process == nil {
		return nil
	}
	return errors.Join(process.Process.Signal(signal), process.Wait())
}

// callProbe does what the kubelet does, which neither has a certificate nor checks one.
func (p *pod) callProbe(called probe) error {
	get := called.HTTPGet
	request, err := http.NewRequestWithContext(newStepContext(p.t), http.MethodGet,
		strings.ToLower(get.Scheme)+"://"+p.addresses[get.Port]+get.Path, nil)
	requireNoError(p.t, err)
	response, err := (&http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}).RoundTrip(request)
	if err != nil {
		return fmt.Errorf("%s: %w\n%s", p.host, err, readFile(p.t, p.logPath))
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s%s answers %s: %s", p.host, get.Path, response.Status, body)
	}
	return nil
}

func (p *pod) waitForProbe(called probe) { waitUntil(p.t, func() error { return p.callProbe(called) }) }
func (p *pod) waitUntilReady()           { p.waitForProbe(p.spec.Containers[0].ReadinessProbe) }

// createDocumentedConfigMaps returns the values of the ConfigMaps that the manual creates, by NAME/KEY.
func createDocumentedConfigMaps(t *testing.T) map[string]string {
	values := map[string]string{}
	pattern := regexp.MustCompile(`create configmap (\S+) --from-literal (\w+)=(\S+)`)
	for _, match := range pattern.FindAllStringSubmatch(readFile(t, repositoryRoot+"/docs/kubernetes.md"), -1) {
		values[match[1]+"/"+match[2]] = match[3]
	}
	return values
}

func newPods(t *testing.T) (pods []*pod) {
	configMaps := createDocumentedConfigMaps(t)
	for _, set := range readManifest(t)["StatefulSet"] {
		for ordinal := set.Spec.Ordinals.Start; ordinal < set.Spec.Ordinals.Start+set.Spec.Replicas; ordinal++ {
			p := &pod{
				t: t, spec: set.Spec.Template.Spec, logPath: filepath.Join(t.TempDir(), "log"), addresses: map[string]string{}, directories: map[string]string{},
				host:   fmt.Sprintf("%s-%d.%s.%s.svc", set.Metadata.Name, ordinal, set.Spec.ServiceName, set.Metadata.Namespace),
				labels: map[string]string{"apps.kubernetes.io/pod-index": fmt.Sprint(ordinal), "topology.kubernetes.io/zone": fmt.Sprint("zone-", ordinal%3)},
			}
			p.configMaps = configMaps
			for _, port := range p.spec.Containers[0].Ports {
				p.addresses[port.Name] = reserveAddress(t)
			}
			pods = append(pods, p)
		}
	}
	return pods
}

// issueDocumentedCertificates runs the certs commands of the manual, and adds loopback to the hosts of the nodes.
func issueDocumentedCertificates(t *testing.T, pods []*pod) (directory string) {
	directory = t.TempDir()
	for _, line := range regexp.MustCompile(`(?m)^ *bulkmover certs .*$`).FindAllString(readFile(t, repositoryRoot+"/docs/kubernetes.md"), -1) {
		line = strings.NewReplacer(" certs/", " "+directory+"/", "--hosts '", "--hosts 127.0.0.1,", "'", "").Replace(line)
		requireSuccess(t, strings.Fields(line)[1:]...)
	}
	certificate, err := tls.LoadX509KeyPair(directory+"/node/tls.crt", directory+"/node/tls.key")
	requireNoError(t, errors.Join(err, os.Chmod(directory+"/node/tls.key", 0o440)))
	for _, p := range pods {
		requireNoError(t, certificate.Leaf.VerifyHostname(p.host))
	}
	return directory
}

func TestNodesRunWithTheArgumentsAndProbesOfTheKubernetesManifest(t *testing.T) {
	if _, err := os.Stat("/dev/shm"); err != nil {
		t.Skip("needs a tmpfs at /dev/shm")
	}
	t.Parallel()
	testslot.Acquire(t)
	pods := newPods(t)
	certificates := issueDocumentedCertificates(t, pods)
	t.Cleanup(func() {
		for _, p := range pods {
			_ = p.stopContainer(syscall.SIGKILL)
		}
	})
	createPod := func(p *pod) {
		p.createVolumes(certificates + "/node")
		p.startContainer(pods)
	}
	first := pods[0].spec.Containers[0]
	if createPod(pods[0]); pods[0].callProbe(first.LivenessProbe) != nil || pods[0].callProbe(first.ReadinessProbe) == nil {
		t.Error("a node without its peers must be live, and not ready")
	}
	for _, p := range pods[1:] {
		createPod(p)
	}
	runAsAdmin := func(commandLine string) (output string) {
		waitUntil(t, func() (err error) {
			output, err = runCommand(t, append(strings.Fields(commandLine), "--certs", certificates+"/admin", "--endpoints", pods[0].addresses["grpc"])...)
			return err
		})
		return output
	}
	for _, p := range pods {
		p.waitUntilReady()
	}
	runAsAdmin("partition create p --group 1")
	runAsAdmin("put p key first")
	clear(pods[0].configMaps)
	waitUntil(t, func() error {
		if status := runAsAdmin("status --json"); strings.Count(status, `"zone": "zone-`) != len(pods) {
			return fmt.Errorf("the status lacks a node or its zone:\n%s", status)
		}
		return nil
	})

	// A rolling update replaces each pod, and with it the sync marker.
	for _, p := range slices.Backward(pods[:6]) {
		requireNoError(t, p.stopContainer(syscall.SIGTERM))
		createPod(p)
		p.waitUntilReady()
	}
	// Beside a dead node, neither a crashed container nor an evicted pod needs an operator.
	dead, restarted := pods[3], pods[4]
	_ = dead.stopContainer(syscall.SIGKILL)
	runAsAdmin("put p key second")
	_ = restarted.stopContainer(syscall.SIGKILL)
	restarted.startContainer(pods)
	runAsAdmin("put p key third")
	requireNoError(t, restarted.stopContainer(syscall.SIGTERM))
	createPod(restarted)
	if value := runAsAdmin("get p key"); strings.TrimSpace(value) != "third" {
		t.Errorf("the value is %q; expected third", value)
	}
}

func TestKubernetesManifestAgreesWithItselfAndTheDockerfile(t *testing.T) {
	objects, dockerfile := readManifest(t), readFile(t, repositoryRoot+"/deploy/Dockerfile")
	service := objects["Service"][0]
	for _, set := range objects["StatefulSet"] {
		labels := set.Spec.Template.Metadata.Labels
		hasBudget := slices.ContainsFunc(objects["PodDisruptionBudget"], func(budget manifestObject) bool {
			return maps.Equal(budget.Spec.Selector.MatchLabels, labels) && budget.Spec.MaxUnavailable == (set.Spec.Replicas-1)/2
		})
		for condition, isMet := range map[string]bool{
			"a disruption budget that keeps its majority": hasBudget,
			"pods that start together":                    set.Spec.PodManagementPolicy == "Parallel",
			"names that resolve before it is ready":       set.Spec.ServiceName == service.Metadata.Name && service.Spec.PublishNotReadyAddresses,
			"the user of the image":                       strings.Contains(dockerfile, fmt.Sprintf("\nUSER %d:", set.Spec.Template.Spec.SecurityContext.RunAsUser)),
		} {
			if !isMet {
				t.Errorf("StatefulSet %s lacks %s", set.Metadata.Name, condition)
			}
		}
	}
	goVersion := regexp.MustCompile(`(?m)^go (.*)$`).FindStringSubmatch(readFile(t, repositoryRoot+"/go.mod"))[1]
	if !strings.Contains(dockerfile, " golang:"+goVersion+" ") {
		t.Errorf("the Dockerfile does not build with Go %s, which go.mod names", goVersion)
	}
}
