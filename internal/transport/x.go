package transport
import "os"
var xAck = os.Getenv("X_ACK") != ""
