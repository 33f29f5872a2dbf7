package upload

import "time"

func init() { replyStep = time.Millisecond } // the tests time nothing, and send many loads as tokens
