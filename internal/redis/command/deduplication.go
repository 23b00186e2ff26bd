package command

// GetStoredKeys returns the keys whose records the leader passes to Evaluate. They start with Keys.
func (r *Request) GetStoredKeys() [][]byte { return r.Keys }
