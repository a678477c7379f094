module slicewatch

go 1.21
