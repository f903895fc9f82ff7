# The kit's speed
