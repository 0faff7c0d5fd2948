package etcdcompat

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const (
	apiServerHost = "127.0.0.3"
	configMapPath = "/api/v1/namespaces/kube-system/configmaps"
)

// kubernetesObject has the fields of an object, a list or a watch event that the test reads.
type kubernetesObject struct {
	Metadata struct{ Name, ResourceVersion, Continue string }
	Items    []kubernetesObject
	Type     string
	Object   *kubernetesObject
}

type apiServer struct {
	*program
	url    string
	client *http.Client
}

func (c *testCluster) startAPIServer() *apiServer {
	directory, port := c.t.TempDir(), findFreePort(c.t, apiServerHost)
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	check(c.t, err)
	encodedKey := pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})
	check(c.t, os.WriteFile(filepath.Join(directory, "account.key"), encodedKey, 0o600))
	check(c.t, os.WriteFile(filepath.Join(directory, "tokens.csv"), []byte("test,admin,1,system:masters\n"), 0o600))
	command := exec.Command("kube-apiserver", "--etcd-servers", strings.Join(c.ListEtcdURLs(), ","), "--etcd-compaction-interval", "2s",
		"--bind-address", apiServerHost, "--advertise-address", apiServerHost, "--secure-port", fmt.Sprint(port),
		"--endpoint-reconciler-type", "none", "--cert-dir", ".", "--token-auth-file", "tokens.csv",
		"--service-account-key-file", "account.key", "--service-account-signing-key-file", "account.key",
		"--service-account-issuer", "https://localhost")
	command.Dir = directory
	s := &apiServer{
		program: c.startProgram(command), url: fmt.Sprintf("https://%s:%d", apiServerHost, port),
		client: &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}},
	}
	s.waitUntilReady()
	return s
}

func (s *apiServer) newRequest(method, path, body string) *http.Request {
	request, err := http.NewRequestWithContext(s.cluster.ctx, method, s.url+path, strings.NewReader(body))
	check(s.cluster.t, err)
	request.Header = http.Header{"Authorization": {"Bearer test"}, "Content-Type": {"application/json"}}
	return request
}

func (s *apiServer) waitUntilReady() {
	s.cluster.waitUntil("the API server's readiness", func() bool {
		s.requireRunning()
		status, _ := sendRequest(s.client, s.newRequest("GET", "/readyz", ""))
		return status == http.StatusOK
	})
}

func (s *apiServer) call(expectedStatus int, method, path, body string) (object kubernetesObject) {
	s.cluster.t.Helper()
	status, text := sendRequest(s.client, s.newRequest(method, path, body))
	if status != expectedStatus {
		s.cluster.t.Fatalf("%s %s: status %d with %s, expected %d", method, path, status, text, expectedStatus)
	}
	check(s.cluster.t, json.Unmarshal([]byte(text), &object))
	return object
}

// listNames reads the test's config maps in pages of one.
func (s *apiServer) listNames() (names []string) {
	for token := ""; ; {
		page := s.call(http.StatusOK, "GET", configMapPath+"?labelSelector=test&limit=1&continue="+token, "")
		for _, item := range page.Items {
			names = append(names, item.Metadata.Name)
		}
		if token = page.Metadata.Continue; token == "" {
			return names
		}
	}
}

func formatConfigMap(name, resourceVersion, value string) string {
	return fmt.Sprintf(`{"metadata":{"name":%q,"resourceVersion":%q,"labels":{"test":""}},"data":{"value":%q}}`, name, resourceVersion, value)
}

func TestKubernetesAPIServer(t *testing.T) {
	c := startProgramCluster(t)
	server := c.startAPIServer()
	watch, err := server.client.Do(server.newRequest("GET", configMapPath+"?labelSelector=test&watch=1", ""))
	check(t, err)
	defer watch.Body.Close()
	events := json.NewDecoder(watch.Body)
	requireEvent := func(expectedType, expectedName string) {
		t.Helper()
		var event kubernetesObject
		if check(t, events.Decode(&event)); event.Type != expectedType || event.Object.Metadata.Name != expectedName {
			t.Fatalf("event %s of %+v, expected %s of %q", event.Type, event.Object, expectedType, expectedName)
		}
	}
	var names []string
	c.runFaults(func(fault string) {
		server.waitUntilReady()
		created := server.call(http.StatusCreated, "POST", configMapPath, formatConfigMap(fault, "", "1"))
		server.call(http.StatusOK, "PUT", configMapPath+"/"+fault, formatConfigMap(fault, created.Metadata.ResourceVersion, "2"))
		server.call(http.StatusConflict, "PUT", configMapPath+"/"+fault, formatConfigMap(fault, created.Metadata.ResourceVersion, "3"))
		// An event has a lease. A list after its write needs a progress response from the config maps' watch.
		server.call(http.StatusCreated, "POST", "/api/v1/namespaces/kube-system/events",
			fmt.Sprintf(`{"metadata":{"name":%q},"involvedObject":{"namespace":"kube-system"}}`, fault))
		names = append(names, fault)
		if listed := server.listNames(); !slices.Equal(listed, slices.Sorted(slices.Values(names))) {
			t.Fatalf("the list after the %s has %q, expected %q", fault, listed, names)
		}
		requireEvent("ADDED", fault)
		requireEvent("MODIFIED", fault)
	})
	server.call(http.StatusOK, "DELETE", configMapPath+"/"+names[0], "")
	requireEvent("DELETED", names[0])
	c.waitUntil("a compaction", func() bool {
		return !strings.Contains(c.runCommand(0, "namespace", "list", "--output", "json"), `"compact_revision":"0"`)
	})
	watch.Body.Close()
	server.stop()
	if listed := c.startAPIServer().listNames(); len(listed) != len(names)-1 {
		t.Fatalf("a new API server lists %q, expected all of %q but the first", listed, names)
	}
}
