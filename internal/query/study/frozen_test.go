package study_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"ration/internal/testing/studytest"
)

// A job that was charged under release 0.6.0 must keep its bytes, and its methods share code with today's.
func TestTheMethodsOfRelease060GiveWhatTheyAlwaysGave(t *testing.T) {
	t.Parallel()
	if runtime.GOARCH != "amd64" {
		t.Skip("the test's own noise differs on a processor that fuses products")
	}
	random, hash := rand.New(rand.NewPCG(6, 0)), sha256.New()
	c := studytest.NewCohort(8000, random)
	calls := c.Calls()
	narrow, cost := c.Covariates[0], c.Pressure
	narrow.High, cost.High = 2000, 60_000
	c.Covariates = []studytest.Column{narrow, cost, c.Covariates[39], c.Band, studytest.Test("nobody", make([]int64, 8000))}
	for _, call := range slices.Concat(calls, c.Calls()) {
		for _, rho := range []float64{0.002, 0.1, 5, 1e5} {
			call.Is060 = true
			fmt.Fprintf(hash, "%v", call.Run(rho, random, nil).Table)
		}
	}
	if got := fmt.Sprintf("%x", hash.Sum(nil)); got != "0e008d64205e17b228d09f08e4f347683ea624d273edd0289c73412d8f39ad00" {
		t.Errorf("the answers' hash is %s", got)
	}
}
