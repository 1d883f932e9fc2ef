package plan

// Starts lists where the nodes are that a run of one begins with. Those above them evaluate nothing until they get a row.
func Starts(node *Node) (starts []*Node) {
	if union, ok := (*node).(*Union); ok {
		for i := range union.Inputs {
			starts = append(starts, Starts(&union.Inputs[i])...)
		}
		return starts
	}
	if input := awaited(*node); input != nil {
		return Starts(input)
	}
	return []*Node{node}
}

// awaited gives the input without whose rows a node does nothing, or nil.
func awaited(node Node) *Node {
	switch n := node.(type) {
	case *Map:
		return &n.Input
	case *Join:
		return &n.Left
	case *Expand:
		return &n.Input
	case *Group:
		if len(n.Keys) > 0 {
			return &n.Input
		}
	case *Partition:
		if n.Top == nil {
			return &n.Input
		}
	}
	return nil
}

// StopStreaming takes the order from a Group that was to drive a Limit.
func StopStreaming(node Node) {
	for at := &node; at != nil; at = awaited(*at) {
		if group, ok := (*at).(*Group); ok {
			group.Order = nil
		}
	}
}
