// Command package builds Ration's Debian package and its container image. It needs only Go:
//
//	go run -C deploy/package .
//
// It is a module of its own, so that its libraries are not among Ration's.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
)

// repository is the root of the checkout, as seen from this folder.
const repository = "../.."

const summary = "Differentially private SQL with a replicated budget ledger"

// A build is a compiled ration program for Linux.
type build struct {
	binary       string // its path
	version      string
	architecture string
	scratch      string // a folder that is deleted afterwards
}

func main() {
	out := flag.String("out", filepath.Join(repository, "dist"), "the `folder` to write to; a relative path starts at deploy/package")
	architecture := flag.String("arch", runtime.GOARCH, "amd64 or arm64")
	flag.Parse()
	if err := run(*out, *architecture); err != nil {
		fmt.Fprintln(os.Stderr, "package:", err)
		os.Exit(1)
	}
}

func run(out, architecture string) error {
	// Go, Debian and container images all use these two names.
	if architecture != "amd64" && architecture != "arm64" {
		return fmt.Errorf("-arch is amd64 or arm64, not %q", architecture)
	}
	scratch, err := os.MkdirTemp("", "ration-package-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	built, err := compile(scratch, architecture)
	if err != nil {
		return err
	}
	if out, err = filepath.Abs(out); err != nil {
		return err
	}
	if err := os.MkdirAll(out, 0o755); err != nil {
		return err
	}
	stem := filepath.Join(out, fmt.Sprintf("ration_%s_%s", built.version, architecture))
	debian, image := stem+".deb", stem+".image.tar"
	if err := errors.Join(writeDebian(debian, built), writeImage(image, built)); err != nil {
		return err
	}
	fmt.Printf("%s\n%s\n", debian, image)
	return nil
}

func compile(scratch, architecture string) (build, error) {
	changelog, err := os.ReadFile(filepath.Join(repository, "CHANGELOG.md"))
	if err != nil {
		return build{}, fmt.Errorf(`%w; run "go run -C deploy/package ." in a checkout`, err)
	}
	// The program cannot be asked for its version, since it may be for another processor.
	heading := regexp.MustCompile(`(?m)^## (\d+\.\d+\.\d+)`).FindSubmatch(changelog)
	if heading == nil {
		return build{}, errors.New("CHANGELOG.md names no version")
	}
	built := build{filepath.Join(scratch, "ration"), string(heading[1]), architecture, scratch}
	compiler := exec.Command("go", "build", "-C", repository, "-o", built.binary, "./cmd/ration")
	compiler.Env = append(os.Environ(), "CGO_ENABLED=0", "GOOS=linux", "GOARCH="+architecture)
	compiler.Stderr = os.Stderr
	return built, compiler.Run()
}
