module scripted

go 1.21

require slicewatch v0.0.0

replace slicewatch => ../../go
