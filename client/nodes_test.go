package client

import "testing"

func TestRequestsAreSpreadAndAFailedNodeIsPassedOver(t *testing.T) {
	broken, first, second := newScript(t, hangUp), newScript(t, me), newScript(t, me)
	c := connect(t, Config{URLs: []string{broken.URL, first.URL + "/", " " + second.URL}})
	const requests = 60
	for range requests {
		if _, err := c.Me(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if got := [3]int{len(broken.asked()), len(first.asked()), len(second.asked())}; got[0] == 0 || got[0] > requests/6 || min(got[1], got[2]) < requests/3 {
		t.Errorf("the nodes got %v requests", got)
	}
}

func TestURLs(t *testing.T) {
	for url, valid := range map[string]bool{
		"http://127.0.0.1:7400":       true,
		"http://[::1]:7400":           true,
		"http://localhost:7400":       true,
		"https://ration.invalid:7400": true,
		"http://ration.invalid:7400":  false,
		"127.0.0.1:7400":              false,
		"":                            false,
	} {
		if _, err := newNodes([]string{url}); (err == nil) != valid {
			t.Errorf("%q: got %v", url, err)
		}
	}
}
