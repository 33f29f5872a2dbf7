// Package vaulttest runs a real S3 server for tests, on loopback, and a proxy that makes it fail.
package vaulttest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// What every test server has.
const (
	AccessKeyID     = "test-access-key"
	SecretAccessKey = "test-secret-key"
	Bucket          = "vault"
	region          = "us-east-1"
)

// Environment gives a process the keys of every test server.
var Environment = []string{"AWS_ACCESS_KEY_ID=" + AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + SecretAccessKey, "AWS_SESSION_TOKEN="}

// URL returns that of a vault under a prefix, at the address of a server or of its Proxy.
func URL(address, prefix string) string {
	return "s3://" + Bucket + "/" + prefix + "?endpoint=http://" + address + "&region=" + region
}

// MinIO starts a server with an empty Bucket, and returns its HOST:PORT. The server ends with the
// test, which is skipped if minio is not on PATH.
func MinIO(t testing.TB) (address string) {
	t.Helper()
	if _, err := exec.LookPath("minio"); err != nil {
		t.Skip("minio is not on PATH")
	}
	address = reserveAddress(t)
	command := exec.CommandContext(t.Context(), "minio", "server", "--quiet", "--address", address, "--certs-dir", t.TempDir(), t.TempDir())
	command.Env = append(os.Environ(), "MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off",
		"MINIO_ROOT_USER="+AccessKeyID, "MINIO_ROOT_PASSWORD="+SecretAccessKey)
	running, ended := context.WithCancel(context.Background())
	var output []byte
	go func() {
		defer ended()
		output, _ = command.CombinedOutput() // it always ends by being killed
	}()
	t.Cleanup(func() { <-running.Done() })

	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(AccessKeyID, SecretAccessKey, ""), Region: region, MaxRetries: 1})
	if err != nil {
		t.Fatal(err)
	}
	for client.MakeBucket(running, Bucket, minio.MakeBucketOptions{}) != nil {
		select {
		case <-running.Done():
			t.Fatalf("minio ended:\n%s", output)
		case <-time.After(20 * time.Millisecond):
		}
	}
	return address
}

// reserveAddress binds a port until the test ends, but doesn't listen on it. Linux then gives the port
// to no other test that asks for any free one, and yet lets a server that names it listen there.
func reserveAddress(t testing.TB) string {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	release := sync.OnceFunc(func() { _ = syscall.Close(socket) })
	t.Cleanup(release)
	if runtime.GOOS != "linux" {
		defer release()
	}
	err = errors.Join(
		syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}),
		syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1))
	bound, unnamed := syscall.Getsockname(socket)
	if err = errors.Join(err, unnamed); err != nil {
		t.Fatal(err)
	}
	return fmt.Sprint("127.0.0.1:", bound.(*syscall.SockaddrInet4).Port)
}
