package main

import (
	"bytes"
	"net/url"
	"os"
	"path/filepath"

	"github.com/goreleaser/nfpm/v2"
	"github.com/goreleaser/nfpm/v2/deb"
	"github.com/goreleaser/nfpm/v2/files"
)

const manualFolder = "/usr/share/doc/ration"

// writeDebian writes the Debian package. The package owns no path under /etc/ration or /var/lib/ration,
// so dpkg has nothing there to replace or delete. Its script postinst makes those two folders.
func writeDebian(path string, built build) error {
	contents, err := debianContents(built)
	if err != nil {
		return err
	}
	info := nfpm.WithDefaults(&nfpm.Info{
		Name: "ration", Version: built.version, Arch: built.architecture, Description: summary,
		Section: "database", Maintainer: "The Ration project", License: "Apache-2.0",
		Overridables: nfpm.Overridables{
			Depends:  []string{"systemd", "ca-certificates"},
			Contents: contents,
			Scripts:  nfpm.Scripts{PostInstall: "debian/postinst", PreRemove: "debian/prerm"},
		},
	})
	var archive bytes.Buffer
	if err := deb.Default.Package(info, &archive); err != nil {
		return err
	}
	return os.WriteFile(path, archive.Bytes(), 0o644)
}

func debianContents(built build) (contents files.Contents, err error) {
	// The unit in deploy is for a program that was copied by hand. A package must stay out of /usr/local.
	unit, err := os.ReadFile(filepath.Join(repository, "deploy/ration.service"))
	if err != nil {
		return nil, err
	}
	unitFile := filepath.Join(built.scratch, "ration.service")
	if err := os.WriteFile(unitFile, bytes.ReplaceAll(unit, []byte("/usr/local/bin/"), []byte("/usr/bin/")), 0o644); err != nil {
		return nil, err
	}
	add := func(source, destination string, mode os.FileMode) {
		contents = append(contents, &files.Content{Source: source, Destination: destination, FileInfo: &files.ContentFileInfo{Mode: mode}})
	}
	add(built.binary, "/usr/bin/ration", 0o755)
	add(unitFile, "/usr/lib/systemd/system/ration.service", 0o644)
	add("debian/sysusers.conf", "/usr/lib/sysusers.d/ration.conf", 0o644)
	add("debian/tmpfiles.conf", "/usr/lib/tmpfiles.d/ration.conf", 0o644)
	add(filepath.Join(repository, "LICENSE"), manualFolder+"/copyright", 0o644)
	manual, err := readManual()
	if err != nil {
		return nil, err
	}
	for name, text := range manual {
		copied := filepath.Join(built.scratch, url.PathEscape(name))
		if err := os.WriteFile(copied, text, 0o644); err != nil {
			return nil, err
		}
		add(copied, manualFolder+"/"+name, 0o644)
	}
	return contents, nil
}
