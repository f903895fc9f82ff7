package store
import ("os";"time")
func envDuration(k string, d time.Duration) time.Duration { if v,err:=time.ParseDuration(os.Getenv(k));err==nil {return v}; return d }
