package main

func Example() {
	main()
	// Output: the count is 3
}
