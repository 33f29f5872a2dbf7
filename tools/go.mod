module ration/tools

go 1.26
