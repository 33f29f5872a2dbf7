package planes

// Segments import this package, so their scans are tested from package planes_test, with this.

// EveryPlan has a function for each set of kernels and costs, which makes a scanner use them.
func EveryPlan() (plans []func(*Scanner)) {
	for _, k := range everyPlan() {
		plans = append(plans, func(s *Scanner) { s.kernels = k })
	}
	return plans
}
