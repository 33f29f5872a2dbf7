package traffic

import "sync"

// analyst is a user, and every token that they were given.
type analyst struct {
	name string

	mutex  sync.Mutex
	tokens []string
}

func (a *analyst) token(number int) string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.tokens[number]
}

func (a *analyst) newestToken() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return len(a.tokens) - 1
}

func (a *analyst) addToken(token string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.tokens = append(a.tokens, token)
}
