package lanes

// CodeBytes estimates the memory of the job's circuits.
func (j *Job) CodeBytes() (bytes int64) {
	for _, class := range j.classes {
		bytes += class.circuit.CodeBytes()
	}
	return bytes
}

// GatesOf returns the work on one slab of one of the job's classes, with the making of all marks.
func (j *Job) GatesOf(heights []int) int64 {
	gates := j.circuitFor(heights).Gates
	for table, each := range j.markingGates {
		gates += each * int64(heights[table])
	}
	return gates
}

// Reads reports whether the job needs a plane of the slabs of one of its classes, once it has its marks.
func (j *Job) Reads(heights []int, plane int) bool { return j.circuitFor(heights).Reads(plane) }
