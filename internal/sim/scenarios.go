package sim

// Scenario is a way to set up a cluster and to inject faults. Every run ends with the same healing and checks.
type Scenario struct {
	Name string
	run  func(*simulation)
}

// ListScenarios returns the random scenario, followed by the directed ones.
func ListScenarios() []Scenario {
	return []Scenario{
		{"random", runRandom},
	}
}
