package circuit

// Traced lets the tests of whole programs, which must be outside this package, see a machine's calls.
var Traced = traced
