// Package admissiontest gives tests a node's admission.
package admissiontest

import "ration/internal/admission"

// New returns the controller of a node with 16 GiB and this many cores.
func New(cores int) *admission.Controller {
	return admission.New(admission.Config{
		Cores: cores, Processors: cores, MemoryBytes: 16 << 30, Descriptors: 1 << 16,
		StoredBytesPerDay: admission.DefaultStoredBytesPerDay,
	})
}
