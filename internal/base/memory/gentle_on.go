//go:build gentlemarking

package memory

import "runtime"

var gentleCycles = &cycleControls{start: runtime.StartGentleCycle, grant: runtime.GrantMarkTurns, hurry: runtime.HurryCycle}
