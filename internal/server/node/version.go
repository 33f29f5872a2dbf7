package node

import "runtime/debug"

// productVersion heads the changelog.
const productVersion = "0.7.0"

// Version is the program's, with its commit if the build recorded one.
func Version() string {
	const shortHash = 7
	info, _ := debug.ReadBuildInfo()
	for _, setting := range info.Settings {
		if setting.Key == "vcs.revision" && len(setting.Value) >= shortHash {
			return productVersion + "+" + setting.Value[:shortHash]
		}
	}
	return productVersion
}
