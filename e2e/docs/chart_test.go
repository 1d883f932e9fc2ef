package docs

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/doctest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// apiServer is Kubernetes's, with nothing that would run a pod.
type apiServer struct {
	t   *testing.T
	url string
	// authority is the file of its certificate.
	authority string
	client    *http.Client
}

func startAPIServer(t *testing.T) *apiServer {
	testkit.Need(t, "etcd")
	testkit.Need(t, "kube-apiserver")
	testkit.Need(t, "openssl")
	sh, port := newShell(t), testkit.FreePort(t)
	store, peer := fmt.Sprint("http://127.0.0.1:", testkit.FreePort(t)), fmt.Sprint("http://127.0.0.1:", testkit.FreePort(t))
	sh.Run(fmt.Sprintf(`echo test,test,test,system:masters >tokens.csv
		openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=test -addext subjectAltName=IP:127.0.0.1 2>/dev/null
		etcd --data-dir etcd --unsafe-no-fsync --listen-client-urls %[1]s --advertise-client-urls %[1]s --listen-peer-urls %[2]s \
			--initial-advertise-peer-urls %[2]s --initial-cluster default=%[2]s >etcd.log 2>&1 &
		until curl -sf %[1]s/health; do kill -0 $!; sleep 0.1; done
		kube-apiserver --etcd-servers %[1]s --bind-address 127.0.0.1 --advertise-address 127.0.0.1 --secure-port %[3]d --endpoint-reconciler-type none \
			--tls-cert-file cert.pem --tls-private-key-file key.pem --token-auth-file tokens.csv --service-cluster-ip-range 10.96.0.0/24 \
			--service-account-key-file key.pem --service-account-signing-key-file key.pem --service-account-issuer test >api.log 2>&1 &
		api=$!
		(trap "kill -KILL $api" TERM; sleep 3600 & wait) & # Without its store, it would take long to stop.
		until curl -sf --cacert cert.pem -H 'Authorization: Bearer test' https://127.0.0.1:%[3]d/readyz; do kill -0 $api; sleep 0.2; done`, store, peer, port))
	certificate, err := os.ReadFile(filepath.Join(sh.Dir, "cert.pem"))
	check(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	return &apiServer{t, fmt.Sprint("https://127.0.0.1:", port), filepath.Join(sh.Dir, "cert.pem"), &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}}
}

// create gives the server's complaints about an object, which include any unknown field and any breach of the policy for pods.
func (s *apiServer) create(path, object string) string {
	request, err := http.NewRequestWithContext(s.t.Context(), http.MethodPost, s.url+path+"?fieldValidation=Strict", strings.NewReader(object))
	check(s.t, err)
	request.Header = http.Header{"Authorization": {"Bearer test"}, "Content-Type": {"application/yaml"}}
	response, err := s.client.Do(request)
	check(s.t, err)
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusCreated {
		return string(body)
	}
	return response.Header.Get("Warning")
}

// install gives the complaints about a chart's objects, in a new namespace.
func (s *apiServer) install(namespace, objects string) (complaints string) {
	complaints = s.create("/api/v1/namespaces", "kind: Namespace\napiVersion: v1\nmetadata: {name: "+namespace+", labels: {pod-security.kubernetes.io/warn: restricted}}")
	for _, object := range strings.Split(objects, "---\n")[1:] {
		group, kind := "/apis/"+matches(object, `(?m)^apiVersion: (.*)`)[0], strings.ToLower(matches(object, `(?m)^kind: (.*)`)[0])
		path := strings.Replace(group, "/apis/v1", "/api/v1", 1) + "/namespaces/" + namespace + "/" + strings.Replace(kind+"s", "policys", "policies", 1)
		complaints += s.create(path, object)
	}
	return complaints
}

func TestAnAPIServerTakesTheChart(t *testing.T) {
	t.Parallel()
	helm, server := testkit.Need(t, "helm"), startAPIServer(t)
	render := func(values ...string) string {
		text, err := exec.CommandContext(t.Context(), helm, "template", "live", filepath.Join(doctest.Root(), "deploy/helm"), "--set", strings.Join(values, ",")).Output()
		check(t, err)
		return string(text)
	}
	plain := render("image=fanlight")
	wantPrinted(t, plain, "replicas: 3", `"live-0.live-peers:7402,live-1.live-peers:7402,live-2.live-peers:7402"`, "kind: NetworkPolicy")
	full := render("image=fanlight", "zones={a,b,c}", "autoscaling.enabled=true", "tlsSecretName=tls", "filesSecretName=files", "setup.secretName=owner", "setup.args={--leave-out,a.*}",
		"env.FANLIGHT_MAX_EXAMINED_ROWS=30000000", "storageClassName=ssd", "networkPolicy.adminFrom[0].podSelector.matchLabels.app=prometheus")
	wantPrinted(t, full, `"live-a-0.live-peers:7402,live-b-0.live-peers:7402,live-c-0.live-peers:7402"`, `FANLIGHT_ZONE, value: "c"`, `"30000000"`, "tls.crt", "kind: Job", "minReplicas: 1")
	if complaints := server.install("plain", plain) + server.install("full", full); complaints != "" {
		t.Error(complaints)
	}
	wantPrinted(t, server.install("misspelt", strings.Replace(plain, "minReadySeconds", "minReadySecs", 1)), "unknown field")
	wantPrinted(t, server.install("lax", strings.Replace(plain, "allowPrivilegeEscalation: false", "allowPrivilegeEscalation: true", 1)), "PodSecurity")
}

// helm runs a command on the chart as the release "live", with a file of values, and gives all that it printed.
func helm(t *testing.T, values string, args ...string) (printed string, ok bool) {
	args = append(args, "live", filepath.Join(doctest.Root(), "deploy/helm"), "--set", "image=fanlight", "--values", "-")
	command := exec.CommandContext(t.Context(), testkit.Need(t, "helm"), args...)
	command.Env, command.Stdin = []string{"HOME=" + t.TempDir()}, strings.NewReader(values)
	text, err := command.CombinedOutput()
	return string(text), err == nil
}

func TestTheChartTakesValuesAsTheyAreMeantOrRefusesThem(t *testing.T) {
	t.Parallel()
	for values, want := range map[string]string{
		"replicas: 0": "replicas: 0",
		"{replicas: 0, autoscaling: {enabled: true}}":               "replicas: 0",
		"env: {FANLIGHT_ROLES: [anon, staff]}":                      `value: "anon,staff"`,
		"env: {FANLIGHT_COMPRESS: false}":                           `value: "false"`,
		"{tlsSecretName: tls, env: {FANLIGHT_ADMIN_TLS: true}}":     "scheme: HTTPS",
		`env: {FANLIGHT_ADMIN_PASSWORD: , FANLIGHT_JWT_SECRET: ""}`: "replicas: 3",
	} {
		if printed, ok := helm(t, values, "template"); !ok || !strings.Contains(printed, want) || strings.Contains(printed, "_PASSWORD") || strings.Contains(printed, "_SECRET") {
			t.Errorf("%s gives\n%s", values, printed)
		}
	}
	if printed, _ := helm(t, "autoscaling: {enabled: true}", "template"); strings.Contains(printed, " replicas:") {
		t.Error("a release that has always had an autoscaler records a number, which a rollback would put back")
	}
	for _, values := range []string{"replica: 6", "replicas: -1", `autoscaling: {enabled: "false"}`, "networkPolicy: {adminFom: []}", "env: {FANLIGHT_ROLES: {a: b}}", "zones: a"} {
		if _, ok := helm(t, values, "template"); ok {
			t.Errorf("%s is taken", values)
		}
	}
}

func TestNewZonesOrAutoscalingKeepTheNodesThatRun(t *testing.T) {
	t.Parallel()
	server := startAPIServer(t)
	upgrade := func(values string) (string, bool) {
		return helm(t, values, "upgrade", "--install", "--output", "yaml", "--kube-apiserver", server.url, "--kube-token", "test", "--kube-ca-file", server.authority)
	}
	for _, step := range []struct{ values, want string }{
		{"replicas: 7", "replicas: 7"},
		{"replicas: 5", "would delete several nodes at once"},
		{"replicas: 6", "replicas: 6"},
		{"autoscaling: {enabled: true}", "replicas: 6"},
		{"{autoscaling: {enabled: true}, cpu: 3}", "replicas: 6"},
		{"zones: [a, b, c]", "would delete 6 nodes at once"},
		{`zones: ["", a, b, c]`, "replicas: 6"},
		{"replicas: 1", "would delete 3 nodes at once"},
		{`{zones: ["", a, b, c], replicas: 0}`, "replicas: 0"},
		{"zones: [a, b, c]", "name: live-c"},
	} {
		if printed, ok := upgrade(step.values); !strings.Contains(printed, step.want) || ok == strings.Contains(step.want, "delete") {
			t.Fatalf("%s gives\n%s", step.values, printed)
		}
	}
}
