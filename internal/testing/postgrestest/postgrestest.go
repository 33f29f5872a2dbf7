//go:build unix

// Package postgrestest runs a real PostgreSQL, for tests that compare Ration with it.
package postgrestest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// Server has the database postgres and the superuser ration, and trusts everybody.
type Server struct {
	dir, port string
	user      *syscall.Credential
}

// Start runs a server until the test ends, or skips the test if PostgreSQL is not on PATH.
// The server listens on a port of loopback, or if that is 0 only on a socket in its own folder.
func Start(t *testing.T, port int) *Server {
	for _, program := range []string{"initdb", "postgres", "psql"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not on PATH", program)
		}
	}
	dir, err := os.MkdirTemp("", "ration-postgres") // t.TempDir's parent is closed to other users
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	s, host := &Server{dir: dir, port: "5432"}, ""
	if port != 0 {
		s.port, host = strconv.Itoa(port), "127.0.0.1"
	}
	if os.Getuid() == 0 { // PostgreSQL does not run as root
		const nobody = 65534
		s.user = &syscall.Credential{Uid: nobody, Gid: nobody}
		if err := os.Chown(dir, nobody, nobody); err != nil {
			t.Fatal(err)
		}
	}
	data := filepath.Join(dir, "data")
	if output, err := s.command("initdb", "--no-sync", "--auth=trust", "--username=ration", "--locale=C", "--encoding=UTF8", data).CombinedOutput(); err != nil {
		t.Fatalf("initdb: %v\n%s", err, output)
	}
	server := s.command("postgres", "-D", data, "-h", host, "-p", s.port, "-k", dir, "-F", "-c", "timezone=UTC", "-c", "jit=off")
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = server.Process.Signal(os.Interrupt)
		_ = server.Wait()
	})
	for deadline := time.Now().Add(time.Minute); s.Run("SELECT 1") == ""; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("PostgreSQL did not start")
		}
	}
	return s
}

func (s *Server) command(name string, args ...string) *exec.Cmd {
	c := exec.Command(name, args...)
	c.Dir, c.SysProcAttr = s.dir, &syscall.SysProcAttr{Credential: s.user}
	return c
}

// Run returns what a script of psql's prints, as CSV. A failure shows as missing output.
func (s *Server) Run(script string) string {
	c := s.command("psql", "-Xq", "--csv", "--pset=null=NULL", "-h", s.dir, "-p", s.port, "-U", "ration", "dbname=postgres client_encoding=UTF8")
	c.Stdin = strings.NewReader(script)
	output, _ := c.Output()
	return string(output)
}
