package membership

// DeclarationPath is the admin route (POST) at which an operator declares a node's disk intact (rule R6).
const DeclarationPath = "/declare-intact"

// Declaration is the request and the reply of DeclarationPath.
type Declaration struct {
	// NodeName must be the node that receives the request.
	NodeName string `json:"node"`
	// RangeCount is set in the reply: the ranges that the declaration covers.
	RangeCount int `json:"range_count"`
}
