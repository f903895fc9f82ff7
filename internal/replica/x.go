package replica
import "os"
var xOrder = os.Getenv("X_ORDER") != ""
